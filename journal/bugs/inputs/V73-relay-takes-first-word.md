# V73: Postfix, PAN-OS, MikroTik and Snare give no evidence through the documented RELP action
- Class: L
- State: partly fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-rules/tests/sigma/parsers.rs`: `a_line_whose_first_word_a_relay_has_made_its_tag_is_the_same_event`
- Cost: a few comparisons for each line with a tag and no process id
- Remaining: rsyslog drops a tag that is a path, such as `/usr/sbin/dropbear`, and damages JSON without a tag, before a node sees the line
- Expected failure: `a_relayed_line_whose_tag_was_a_path_has_its_fields`

rsyslog converts each line to RFC 5424. It takes the first word of a device's tagless message for the tag, and cuts every tag at a slash. The parsers selected none of those forms.

Postfix's parser accepts the cut tag. A word that cannot be a program's name, or that the message continues, is put back before any parser runs, and PAN-OS's cut date is completed from its time of generation.
Retrying every unrecognised line with its tag put back was rejected: RouterOS's log prefix is free text, so any program's line that quotes a client would have matched. Another template would leave existing relays as they are.
