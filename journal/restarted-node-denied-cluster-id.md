---
kind: bug
area: identity
status: current
---
# A restarted node called its own cluster's ID wrong

An independent check by a model repeated a debit, with `OneLog-Cluster-ID`, at a node whose peers were down, and got 421 `wrong_cluster`. A caller does not retry that, and may take it for "not applied".

The node hides its topology until a peer has confirmed its address. The check of the ID then reports `Unavailable`, but HTTP turned each of its errors into 421, and unary gRPC omitted the `Response`.
Both now give the ordinary `not_joined` refusal, which is unknown for a write that may be a replay. That costs nothing. Test: `TestClusterID_IsNotCalledWrongBeforeTheNodeKnowsItsOwn`.
