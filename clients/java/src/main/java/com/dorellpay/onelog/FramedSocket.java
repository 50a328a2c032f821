package com.dorellpay.onelog;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/** The bytes of the framed protocol. One thread may read, another write, and any close. An interrupt closes it too. */
final class FramedSocket implements AutoCloseable {
  static final String REQUEST_MAGIC = "\u0089ONELOG";
  static final String FEED_MAGIC = "\u0089CHANGE";
  private static final int FINAL_FLAG = 1 << 31;
  private static final int MAX_FRAME_SIZE = 256 << 20;
  private static final Pattern ADDRESS = Pattern.compile("\\[?([^/]+?)]?:(\\d{1,5})");

  /** No retry at this address can help. */
  static final class PermanentException extends IOException {
    private static final long serialVersionUID = 1;

    PermanentException(String message) {
      super(message);
    }
  }

  /** The node's final frame, with its text. */
  static final class FinalFrameException extends IOException {
    private static final long serialVersionUID = 1;

    FinalFrameException(String message) {
      super(message.isEmpty() ? "the node has ended the connection" : message);
    }
  }

  private volatile SocketChannel channel;
  private volatile boolean isClosed;
  private DataInputStream input;
  private OutputStream output;
  private final Runnable onInput;

  /** onInput runs whenever bytes have arrived that do not complete a frame. */
  FramedSocket(Runnable onInput) {
    this.onInput = onInput;
  }

  static InetSocketAddress parseAddress(String address) {
    Matcher parts = ADDRESS.matcher(address);
    if (!parts.matches()) {
      throw new IllegalArgumentException("the address is \"" + address + "\", expected HOST:PORT");
    }
    return InetSocketAddress.createUnresolved(parts.group(1), Integer.parseInt(parts.group(2)));
  }

  /** Connects, and sends the preamble. timeoutMs, unless it is 0, also bounds each later wait for bytes. */
  void connect(String address, SSLContext tls, String magic, long clusterId, int timeoutMs) throws IOException {
    InetSocketAddress target = parseAddress(address);
    channel = SocketChannel.open();
    if (isClosed) {
      channel.close();
    }
    Socket socket = channel.socket();
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(timeoutMs);
    socket.connect(new InetSocketAddress(target.getHostString(), target.getPort()), timeoutMs);
    try {
      Socket secured = tls == null ? socket : startTls(socket, tls, target);
      input = new DataInputStream(new BufferedInputStream(secured.getInputStream(), 64 << 10));
      output = secured.getOutputStream();
      output.write(allocateBytes(18).put(magic.getBytes(StandardCharsets.ISO_8859_1)).put((byte) 1).putLong(clusterId).array());
    } catch (IOException e) {
      // A node that refuses the certificate sends an alert and closes the connection, so a write can fail before the alert is read.
      boolean isTransportFailure = !(e instanceof SSLException) || e.getCause() instanceof IOException;
      if (tls != null && isTransportFailure && channel.isOpen() && socket.getInputStream().available() > 0) {
        throw new PermanentException("the node has sent a TLS alert, as it does for an expired, revoked or foreign certificate");
      }
      throw e;
    }
  }

  /** A failure leaves socket open. */
  private static Socket startTls(Socket socket, SSLContext tls, InetSocketAddress target) throws IOException {
    SSLSocket secure = (SSLSocket) tls.getSocketFactory().createSocket(socket, target.getHostString(), target.getPort(), false);
    SSLParameters parameters = secure.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    parameters.setApplicationProtocols(new String[] {"h2"});
    secure.setSSLParameters(parameters);
    secure.startHandshake();
    return secure;
  }

  /** Returns the body of the next frame. */
  byte[] readFrame() throws IOException {
    int header = Integer.reverseBytes(input.readInt());
    if ((header & ~FINAL_FLAG) > MAX_FRAME_SIZE) {
      throw new PermanentException("it is not the client address of a node");
    }
    byte[] body = new byte[header & ~FINAL_FLAG];
    for (int size = 0; size < body.length;) {
      int count = input.read(body, size, body.length - size);
      if (count < 0) {
        throw new EOFException("the connection has ended within a frame");
      }
      size += count;
      if (size < body.length) {
        onInput.run();
      }
    }
    if (header < 0) {
      throw new FinalFrameException(new String(body, StandardCharsets.UTF_8));
    }
    return body;
  }

  void writeFrame(byte[] body) throws IOException {
    output.write(allocateBytes(4 + body.length).putInt(body.length).put(body).array());
  }

  void writeFinalFrame() throws IOException {
    output.write(allocateBytes(4).putInt(FINAL_FLAG).array());
  }

  /** Sends no TLS alert, which could block. */
  @Override
  public void close() {
    isClosed = true;
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      // The descriptor is released even then.
    }
  }

  private static ByteBuffer allocateBytes(int size) {
    return ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
  }
}
