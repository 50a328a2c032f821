---
kind: bug
area: client
status: current
---
# A chunked PUT in HTTP/1.0 stored an empty value

An independent check by a model sent this malformed request, got 200, and found the key's value empty. `net/http` drops `Transfer-Encoding` from an HTTP/1.0 request and reports a length of 0, so a handler
cannot see the header. HTTP/1.0 requires `Content-Length` with a body, and a `PUT` without it is now refused. The other methods with a body already refuse an empty one.

An HTTP/1.0 caller that stores an empty value must now send `Content-Length: 0`. Test: `TestHTTP_RefusesAnHTTP10PutWithoutContentLength`.
