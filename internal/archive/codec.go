package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
	"strings"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"github.com/dorellpay/onelog/internal/retry"
)

// windowSize bounds the memory of one compressed stream.
const windowSize = 1 << 20

// ErrNoIdentity means that no given private key decrypts an object.
var ErrNoIdentity = errors.New("the backup is encrypted: add --identity with a file that has one of its private keys")

// Keys are those of age. Both fields may be empty.
type Keys struct {
	// Recipients are the public keys to which new objects are encrypted.
	Recipients []string
	// Identities is the content of an identity file. No message may contain it.
	Identities string
}

type parsedKeys struct {
	// publicKeys is sorted.
	publicKeys []string
	recipients []age.Recipient
	identities []age.Identity
}

// parseKeys omits the errors of age, which may quote a private key.
func (k Keys) parseKeys() (parsed parsedKeys, _ error) {
	parsed.publicKeys = slices.Compact(slices.Sorted(slices.Values(k.Recipients)))
	for _, publicKey := range parsed.publicKeys {
		recipients, err := age.ParseRecipients(strings.NewReader(publicKey)) //nolint:staticcheck // Most existing keys are not post-quantum.
		if err != nil || len(recipients) != 1 || !strings.HasPrefix(publicKey, "age1") {
			return parsed, errors.New(`a value of --encrypt-to is no public key of age, which begins with "age1"`)
		}
		parsed.recipients = append(parsed.recipients, recipients...)
	}
	if len(parsed.recipients) > 0 {
		if _, err := age.Encrypt(io.Discard, parsed.recipients...); err != nil {
			return parsed, fmt.Errorf("--encrypt-to: %w", err)
		}
	}
	if k.Identities != "" {
		var err error
		if parsed.identities, err = age.ParseIdentities(strings.NewReader(strings.TrimPrefix(k.Identities, "\uFEFF"))); err != nil {
			return parsed, errors.New(`the file of --identity must have only comments and private keys of age, which begin with "AGE-SECRET-KEY-"`)
		}
	}
	return parsed, nil
}

func newCompressor(output io.Writer, concurrency int) (*zstd.Encoder, error) {
	return zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(concurrency), zstd.WithWindowSize(windowSize))
}

// encryptStream encrypts what write produces, if there are recipients.
func (a *Archive) encryptStream(output io.Writer, write func(io.Writer) error) error {
	if !a.IsEncrypted() {
		return write(output)
	}
	encrypter, err := age.Encrypt(output, a.keys.recipients...)
	if err == nil {
		err = write(encrypter)
	}
	if err != nil {
		return err
	}
	return encrypter.Close()
}

// encodeStream compresses what write produces, and encrypts it if there are recipients.
func (a *Archive) encodeStream(output io.Writer, write func(io.Writer) error) error {
	return a.encryptStream(output, func(output io.Writer) error {
		compressor, err := newCompressor(output, 1)
		if err == nil {
			err = write(compressor)
		}
		if err != nil {
			return err
		}
		return compressor.Close()
	})
}

func (a *Archive) decryptStream(input io.Reader, isEncrypted bool) (io.Reader, error) {
	if !isEncrypted {
		return input, nil
	} else if len(a.keys.identities) == 0 {
		return nil, retry.MarkPermanent(ErrNoIdentity)
	}
	input, err := age.Decrypt(input, a.keys.identities...)
	if _, isOtherKey := errors.AsType[*age.NoIdentityMatchError](err); isOtherKey {
		return nil, retry.MarkPermanent(ErrNoIdentity)
	}
	return input, err
}

// decodeStream is the inverse of encodeStream.
func (a *Archive) decodeStream(input io.Reader, isEncrypted bool, read func(io.Reader) error) error {
	input, err := a.decryptStream(input, isEncrypted)
	if err != nil {
		return err
	}
	decompressor, err := zstd.NewReader(input, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowSize))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	return read(decompressor)
}

// digest computes the size and SHA-256 of what is written to it.
type digest struct {
	hash.Hash
	size uint64
}

func newDigest() *digest { return &digest{Hash: sha256.New()} }

func (d *digest) Write(data []byte) (int, error) {
	d.size += uint64(len(data))
	return d.Hash.Write(data)
}

// objectReader keeps the error of the store, which a decoder cannot tell from damage.
type objectReader struct {
	ctx        context.Context
	input      io.Reader
	onProgress func()
	storeErr   error
}

func (r *objectReader) Read(data []byte) (int, error) {
	if r.storeErr = r.ctx.Err(); r.storeErr != nil {
		return 0, r.storeErr
	}
	size, err := r.input.Read(data)
	if err != nil && !errors.Is(err, io.EOF) {
		r.storeErr = err
	}
	r.onProgress()
	return size, err
}

type progressKey struct{}

// WithProgress makes each read of an object under the returned context call onProgress, possibly concurrently.
func WithProgress(ctx context.Context, onProgress func()) context.Context {
	return context.WithValue(ctx, progressKey{}, onProgress)
}

// consumerError is an error that does not come from the object.
type consumerError struct{ error }

// byteRange is a part of an object. Its zero value is the whole object.
type byteRange struct{ offset, size int64 }

// readObject reports each error of decode as damage, unless it is a consumerError or has another known cause.
func (a *Archive) readObject(ctx context.Context, name string, part byteRange, decode func(io.Reader) error) (err error) {
	var input io.ReadCloser
	if part == (byteRange{}) {
		input, err = a.store.Open(ctx, name)
	} else {
		input, err = a.store.OpenRange(ctx, name, part.offset, part.size)
	}
	if err != nil {
		return a.convertOpenError(name, err)
	}
	defer input.Close()
	reader := &objectReader{ctx: ctx, input: input, onProgress: func() {}}
	if onProgress, found := ctx.Value(progressKey{}).(func()); found {
		reader.onProgress = onProgress
	}
	err = decode(reader)
	consumed, isOfConsumer := errors.AsType[consumerError](err)
	switch {
	case err == nil:
		return nil
	case reader.storeErr != nil:
		return fmt.Errorf("read %s/%s: %w", a.location, name, reader.storeErr)
	case isOfConsumer:
		return consumed.error
	case retry.IsPermanent(err):
		return err
	}
	return a.newDamageError(name, err)
}
