//! A Windows event as one line of XML, as `wevtutil`, Splunk's forwarder and NXLog write it.

use quick_xml::Reader;
use quick_xml::events::{BytesStart, Event};

use crate::ValueKind;
use crate::record::Record;

/// Parses `message` if it is an `Event` element. What precedes a truncation is used.
#[inline]
pub(crate) fn parse_message<'a>(message: &'a str, record: &mut Record<'a>) -> Option<()> {
    matches!(message.strip_prefix("<Event")?.bytes().next()?, b' ' | b'>').then_some(())?;
    let mut inner = record.create_nested();
    read_elements(message, &mut inner);
    (!inner.get("winlog.event_id").is_empty()).then_some(())?;
    let old_count = record.fields.len();
    record.fields.extend_from_slice_copy(&inner.fields);
    record.time_ms = inner.time_ms;
    record.unrecognised_program = None;
    super::map_record(record);
    record.remove_overridden_fields(old_count);
    Some(())
}

fn decode_text<'a>(text: &str, record: &Record<'a>) -> &'a str {
    let decoded = quick_xml::escape::unescape(text);
    record.arena.alloc_str(decoded.as_deref().unwrap_or(text))
}

fn read_attribute<'a>(element: &BytesStart<'_>, name: &str, record: &Record<'a>) -> &'a str {
    let attribute = element.try_get_attribute(name).ok().flatten();
    attribute.map_or("", |attribute| decode_text(&attribute.value, record))
}

/// Adds the system fields and the event data under Winlogbeat's names.
fn read_elements<'a>(message: &'a str, record: &mut Record<'a>) -> Option<()> {
    let mut reader = Reader::from_str(message);
    let mut is_system = false;
    loop {
        let (element, is_empty) = match reader.read_event().ok()? {
            Event::Start(element) => (element, false),
            Event::Empty(element) => (element, true),
            Event::End(element) => {
                is_system &= element.name().as_ref() != "System";
                continue;
            }
            Event::Eof => return Some(()),
            _ => continue,
        };
        let name = match (is_system, element.name().as_ref()) {
            (false, "System") if record.fields.is_empty() => {
                is_system = true;
                continue;
            }
            (true, "Provider") => {
                let provider = read_attribute(&element, "Name", record);
                record.add_text("winlog.provider_name", provider);
                continue;
            }
            (true, "TimeCreated") => {
                record.set_time(read_attribute(&element, "SystemTime", record));
                continue;
            }
            (true, "EventID") => "winlog.event_id",
            (true, "EventRecordID") => "winlog.record_id",
            (true, "Channel") => "winlog.channel",
            (true, "Computer") => "winlog.computer_name",
            (false, "Data") => match read_attribute(&element, "Name", record) {
                "" => continue,
                key => record.join_name("winlog.event_data", key),
            },
            (false, "RenderingInfo") => return Some(()),
            _ => continue,
        };
        if !is_empty {
            let span = reader.read_to_end(element.name()).ok()?;
            let value = decode_text(message.get(span.start as usize..span.end as usize)?, record);
            record.add_field(name, value, ValueKind::String);
        }
    }
}
