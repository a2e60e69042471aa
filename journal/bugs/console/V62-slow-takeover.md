# V62: an output's takeover takes 11 s if the sender's receiver drops packets
- Class: P
- State: partly fixed
- Found by: an independent test, by a model
- Test: `tests/system/output_failures.rs`: `a_peer_takes_over_from_a_sender_whose_mail_server_does_not_answer`
- Cost: if every sender needs over 1 s to connect, the first message after a start waits for a few takeovers. A webhook's idle connection is closed after 1 s
- Remaining: a receiver that accepts the connection and the request, and then does not answer, holds the sender for its timeout

A sender renewed its lease during the whole connect timeout. It now releases it after 1 s without a connection, and abandons the attempt if a peer then claims. It has sent nothing by then, so nothing is repeated. Without a peer, the attempt goes on.

Senders that all connect slowly, as by satellite, would yield to each other for ever. So that time doubles with each takeover, and is reset when a peer has emptied the queue. A shorter connect timeout would have failed on those links even without a peer.
