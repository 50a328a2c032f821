"""A minimal gRPC client for the scripts in guards/, which controls when each byte of a message is sent."""
import contextlib
import struct
import threading

from guard_cluster import Cluster

DATA, HEADERS, SETTINGS, PING, WINDOW_UPDATE = 0, 1, 4, 6, 8
END_STREAM = ACK = 1
END_HEADERS, MAX_FRAME_SIZE, INITIAL_WINDOW_SIZE = 4, 16384, 65535


def encode_message(content: bytes) -> bytes:
    return struct.pack(">BI", 0, len(content)) + content


class HTTP2Connection:
    """A TLS connection to the first node."""

    def __init__(self, cluster: Cluster, certificate_name: str | None) -> None:
        self.authority, self.socket = cluster.nodes[0]["client_address"], cluster.connect(0, certificate_name, 120)
        self.reader, self.stream_id, self.windows = self.socket.makefile("rb"), -1, {0: INITIAL_WINDOW_SIZE}
        self.socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self.send_frame(SETTINGS, 0, 0, b"")
        self.read_frame()

    def send_frame(self, frame_type: int, flags: int, stream_id: int, payload: bytes) -> None:
        self.socket.sendall(len(payload).to_bytes(3, "big") + struct.pack(">BBI", frame_type, flags, stream_id) + payload)

    def read_frame(self) -> None:
        header = self.reader.read(9)
        if len(header) < 9:
            raise ConnectionError("the node closed the connection")
        frame_type, flags, stream_id = struct.unpack(">BBI", header[3:])
        payload = self.reader.read(int.from_bytes(header[:3], "big"))
        if frame_type == WINDOW_UPDATE:
            self.windows[stream_id] += int.from_bytes(payload, "big")
        elif frame_type in (SETTINGS, PING) and not flags:
            self.send_frame(frame_type, ACK, 0, payload if frame_type == PING else b"")

    def open_stream(self, method: str) -> None:
        self.stream_id += 2
        self.windows[self.stream_id] = INITIAL_WINDOW_SIZE
        headers = {":method": "POST", ":scheme": "https", ":path": method, ":authority": self.authority,
                   "content-type": "application/grpc", "te": "trailers"}
        block = b"".join(bytes([0, len(name)]) + name.encode() + bytes([len(value)]) + value.encode() for name, value in headers.items())
        self.send_frame(HEADERS, END_HEADERS, self.stream_id, block)

    def send_data(self, data: bytes, is_last: bool) -> None:
        """Sends on the latest stream."""
        while data:
            if size := min(len(data), MAX_FRAME_SIZE, self.windows[0], self.windows[self.stream_id]):
                self.send_frame(DATA, END_STREAM if is_last and size == len(data) else 0, self.stream_id, data[:size])
                data = data[size:]
                self.windows[0] -= size
                self.windows[self.stream_id] -= size
            else:
                self.read_frame()

    def start_reading(self) -> None:
        def read_frames() -> None:
            with contextlib.suppress(OSError):
                while True:
                    self.read_frame()

        threading.Thread(target=read_frames, daemon=True).start()
