/** The bytes of the framed protocol. */

import net from "node:net";
import tls from "node:tls";

export const REQUEST_MAGIC = "\x89ONELOG";
export const FEED_MAGIC = "\x89CHANGE";
export const FINAL_FLAG = 2 ** 31;
const HEADER_SIZE = 4;
const MAX_FRAME_SIZE = 256 << 20;

/** No retry at this address can help. */
export class PermanentError extends Error {}

export function parseAddress(address: string): { host: string; port: number } {
  const match = /^\[?([^/]+?)\]?:(\d{1,5})$/.exec(address);
  if (!match || Number(match[2]) > 65535) {
    throw new TypeError(`the address is "${address}", expected HOST:PORT`);
  }
  return { host: match[1], port: Number(match[2]) };
}

/** Starts to connect, and sends the preamble. */
export function dialNode(
  address: string, secureContext: tls.SecureContext | undefined, magic: string, clusterId: bigint, onConnect?: () => void,
): net.Socket {
  const target = parseAddress(address);
  const servername = net.isIP(target.host) ? undefined : target.host;
  const socket = secureContext
    ? tls.connect({ ...target, servername, secureContext, ALPNProtocols: ["h2"] }, onConnect)
    : net.connect(target, onConnect);
  const preamble = Buffer.alloc(18);
  preamble.write(magic + "\x01", "latin1");
  preamble.writeBigUInt64LE(clusterId, 8);
  socket.setNoDelay().write(preamble);
  return socket;
}

export function encodeFrame(body: Uint8Array, flags = 0): Buffer {
  const frame = Buffer.allocUnsafe(HEADER_SIZE + body.length);
  frame.writeUInt32LE(body.length + flags);
  frame.set(body, HEADER_SIZE);
  return frame;
}

/** The node's final frame. Its message is the frame's text. */
export class FinalFrame extends Error {}

/** Divides the bytes of a connection into frames. */
export class FrameSplitter {
  #chunks: Buffer[] = [];
  #size = 0;
  #requiredSize = HEADER_SIZE;

  hasIncompleteFrame(): boolean {
    return this.#size > 0;
  }

  /** Yields the bodies that chunk completes, and throws the final frame. */
  *addChunk(chunk: Buffer): Generator<Buffer> {
    this.#chunks.push(chunk);
    this.#size += chunk.length;
    while (this.#size >= this.#requiredSize) {
      const bytes = this.#chunks.length === 1 ? this.#chunks[0] : Buffer.concat(this.#chunks);
      const header = bytes.readUInt32LE();
      const end = HEADER_SIZE + (header % FINAL_FLAG);
      if (end > MAX_FRAME_SIZE) {
        throw new PermanentError("it is not the client address of a node");
      } else if (bytes.length < end) {
        [this.#chunks, this.#requiredSize] = [[bytes], end];
        return;
      } else if (header >= FINAL_FLAG) {
        throw new FinalFrame(bytes.toString("utf8", HEADER_SIZE, end) || "the node has ended the connection");
      }
      this.#chunks = end < bytes.length ? [bytes.subarray(end)] : [];
      [this.#size, this.#requiredSize] = [bytes.length - end, HEADER_SIZE];
      yield bytes.subarray(HEADER_SIZE, end);
    }
  }
}

/** Yields the bodies of the socket's frames. It ends only with an error, also after it has waited timeoutMs for a byte. */
export async function* readFrames(socket: net.Socket, timeoutMs: number, signal: AbortSignal): AsyncGenerator<Buffer, never> {
  const splitter = new FrameSplitter();
  const abort = () => socket.destroy(new Error("aborted"));
  socket.on("error", () => {}).on("timeout", () => socket.destroy(new Error("the node does not answer"))).setTimeout(timeoutMs);
  signal.addEventListener("abort", abort);
  try {
    signal.throwIfAborted();
    for await (const chunk of socket) {
      socket.setTimeout(0);
      yield* splitter.addChunk(chunk as Buffer);
      socket.setTimeout(timeoutMs);
    }
    throw new Error("the node has closed the connection, as it does if it requires TLS or is stopping");
  } finally {
    signal.removeEventListener("abort", abort);
    socket.destroy();
  }
}

/** A dial of several IP addresses fails with a code and no message. */
export function describeError(error: unknown): string {
  const { message, code } = error as NodeJS.ErrnoException;
  return message || String(code);
}
