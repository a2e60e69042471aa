# V74: a MikroTik line counts twice by file and by RELP
- Class: W
- State: fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-rules/tests/sigma/parsers.rs`: `a_line_whose_first_word_a_relay_has_made_its_tag_is_the_same_event`, `a_restored_first_word_leaves_a_mark_with_the_identity_of_the_rest`
- Cost: each such matched line carries a mark with its identity in 0.3.3

RouterOS's topics or log prefix are the message's first word in a file, and the tag in RFC 5424. The parsers read both forms, but the fingerprint covers only the message.
The word is now put back before the line is identified ([V73](V73-relay-takes-first-word.md)). A prefix that ends in a colon is a tag in both forms, and is put back too, since RFC 5424 loses that colon.
