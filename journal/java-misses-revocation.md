---
kind: bug
area: client
status: current
---
# Java reported a timeout for a revoked certificate

An independent check by a model suspected it. With a timeout of 500 ms, the first 1, 1 and 7 calls of three Java clients after their revocation ended with `timeout`. None of 120 calls of the other libraries did.

The node sends its alert and closes the connection, so Java's next write can fail before it reads the alert. `FramedSocket.connect` recognized that, but `Connection` did not match its message, and waited for an attempt that read the alert.
The message now names the alert. `TestCall_DoesNotReportARefusedHandshakeAsATimeout` failed for Java without that. The earlier test repeated its call until the right error came.
