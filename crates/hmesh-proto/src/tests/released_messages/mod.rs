//! One message of each kind, as each supported release encodes it. A line has the names of the
//! variants, and the bytes in hexadecimal.

use crate::wire::Message;

/// The messages of release 0.2.3 that a later release skips.
const REMOVED_VARIANTS: [&str; 5] = [
    "Facts",
    "FeedRequest",
    "FeedReply",
    "RequestSettlement",
    "ConfirmSettlement",
];

#[test]
fn every_message_of_a_supported_release_decodes_as_the_same_variant() {
    for fixtures in [include_str!("0.2.3.txt"), include_str!("0.3.3.txt")] {
        assert!(fixtures.lines().count() > 50);
        for line in fixtures.lines() {
            let (names, bytes) = line.split_once(' ').unwrap();
            let bytes = hex::decode(bytes).unwrap();
            let message = Message::decode(&bytes).unwrap_or_else(|| panic!("{names} is malformed"));
            if REMOVED_VARIANTS.contains(&names) {
                assert!(matches!(message, Message::Unknown(_)), "{names}");
                continue;
            }
            let text = format!("{message:?}");
            assert!(
                names.split('/').all(|name| text.contains(name)),
                "{names}: {text}"
            );
            // The earlier release can read this one's encoding, whose appended fields it skips.
            assert!(
                names == "Outline" || message.encode().starts_with(&bytes),
                "{names}"
            );
        }
    }
}
