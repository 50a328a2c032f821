package com.dorellpay.onelog;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Loads the files of "onelog cert". */
public final class Tls {
  private static final Pattern PRIVATE_KEY = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)");

  private Tls() {}

  /** Takes three PEM files. The key is in unencrypted PKCS #8. */
  public static SSLContext loadContext(Path caFile, Path certificateFile, Path keyFile) throws IOException, GeneralSecurityException {
    KeyStore authorities = createKeyStore();
    for (Certificate authority : readCertificates(caFile)) {
      authorities.setCertificateEntry("ca" + authorities.size(), authority);
    }
    Matcher key = PRIVATE_KEY.matcher(Files.readString(keyFile, StandardCharsets.ISO_8859_1));
    if (!key.find()) {
      throw new GeneralSecurityException(keyFile + " has no PEM block of the type PRIVATE KEY");
    }
    Certificate[] chain = readCertificates(certificateFile);
    KeyFactory keyFactory = KeyFactory.getInstance(chain[0].getPublicKey().getAlgorithm());
    PKCS8EncodedKeySpec encodedKey = new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(key.group(1)));
    KeyStore identity = createKeyStore();
    identity.setKeyEntry("client", keyFactory.generatePrivate(encodedKey), new char[0], chain);

    KeyManagerFactory keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keyManagers.init(identity, new char[0]);
    TrustManagerFactory trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trustManagers.init(authorities);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
    return context;
  }

  private static KeyStore createKeyStore() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    return store;
  }

  private static Certificate[] readCertificates(Path file) throws IOException, GeneralSecurityException {
    try (InputStream input = Files.newInputStream(file)) {
      Certificate[] certificates = CertificateFactory.getInstance("X.509").generateCertificates(input).toArray(Certificate[]::new);
      if (certificates.length == 0) {
        throw new GeneralSecurityException(file + " has no certificate");
      }
      return certificates;
    }
  }
}
