//! The lines of Wazuh's `archives.log`: `TIME (AGENT) ADDRESS->LOCATION LINE`.

use crate::syslog::Header;
use crate::text::split_word;

/// Returns `header` with the agent as its host and the agent's line as its message.
#[inline]
pub(super) fn split_location<'a>(header: &Header<'a>) -> Option<Header<'a>> {
    let agent = header.host.strip_prefix('(')?.strip_suffix(')')?;
    let (location, message) = split_word(header.message);
    (header.program.is_empty() && location.contains("->")).then_some(Header {
        host: agent,
        message,
        ambiguous_message: None,
        ..*header
    })
}
