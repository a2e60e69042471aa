//! A client for each input protocol.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream, UdpSocket};
use std::os::linux::net::TcpStreamExt;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use flate2::write::ZlibEncoder;
use hmesh_cluster::parallel::join_thread;
use hmesh_proto::Timestamp;

/// The default window of rsyslog's `omrelp`.
const RELP_WINDOW: usize = 128;
/// Filebeat's default `bulk_max_size`, and its default `compression_level`.
const BEATS_WINDOW: usize = 1600;
const BEATS_COMPRESSION_LEVEL: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Input {
    Tcp,
    Udp,
    Relp,
    Beats,
    Http { batch_size: usize },
    Otlp,
    File,
}

/// The loopback ports of one receiver.
#[derive(Clone, Copy)]
pub(super) struct Ports {
    pub(super) tcp: u16,
    pub(super) udp: u16,
    pub(super) relp: u16,
    pub(super) beats: u16,
}

impl Ports {
    pub(super) fn allocate() -> std::io::Result<Self> {
        let address = (Ipv4Addr::LOCALHOST, 0);
        let [tcp, relp, beats] = [(); 3].map(|()| TcpListener::bind(address));
        Ok(Self {
            tcp: tcp?.local_addr()?.port(),
            udp: UdpSocket::bind(address)?.local_addr()?.port(),
            relp: relp?.local_addr()?.port(),
            beats: beats?.local_addr()?.port(),
        })
    }

    /// Sends `lines` in bulk, or one to a segment at `lines_per_s`.
    pub(super) fn send_lines(
        &self,
        input: Input,
        lines: &[String],
        lines_per_s: Option<f64>,
    ) -> anyhow::Result<()> {
        match (input, lines_per_s) {
            (Input::Tcp, None) => write_lines(connect(self.tcp)?, lines),
            (Input::Relp, None) => {
                let (mut sender, mut responses) = open_relp_session(self.relp)?;
                lines.chunks(RELP_WINDOW).try_for_each(|window| {
                    sender.send_frames("syslog", window)?;
                    // rsyslog holds its later responses until the first is acknowledged, which takes 40 ms.
                    sender.stream.set_quickack(true)?;
                    read_relp_responses(&mut responses, window.len())
                })
            }
            (Input::Beats, None) => send_beats_windows(connect(self.beats)?, lines),
            (_, Some(lines_per_s)) => {
                self.send_paced_lines(input, lines.len(), lines_per_s, |index| {
                    lines[index].clone()
                })
            }
            _ => bail!("{input:?} has no bulk client"),
        }
    }

    /// Sends `count` lines, one to a segment. Each is generated just before it is sent.
    pub(super) fn send_paced_lines(
        &self,
        input: Input,
        count: usize,
        lines_per_s: f64,
        mut generate_line: impl FnMut(usize) -> String,
    ) -> anyhow::Result<()> {
        let indexes = Vec::from_iter(0..count);
        let mut send_all = |send_line: &mut dyn FnMut(String) -> std::io::Result<()>| {
            send_batches(&indexes, 1, Some(lines_per_s), |index| {
                Ok(send_line(generate_line(index[0]))?)
            })
        };
        match input {
            Input::Tcp => {
                let mut stream = connect(self.tcp)?;
                send_all(&mut |line| stream.write_all((line + "\n").as_bytes()))
            }
            Input::Udp => {
                let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
                socket.connect((Ipv4Addr::LOCALHOST, self.udp))?;
                send_all(&mut |line| socket.send(line.as_bytes()).map(drop))
            }
            Input::Relp => {
                let (mut sender, mut responses) = open_relp_session(self.relp)?;
                std::thread::scope(|scope| {
                    let reader = scope.spawn(move || read_relp_responses(&mut responses, count));
                    send_all(&mut |line| sender.send_frames("syslog", &[line]))?;
                    join_thread(reader)
                })
            }
            _ => bail!("{input:?} has no paced client"),
        }
    }
}

/// Calls `send_batch` for each `batch_size` items, open-loop at `items_per_s` if that is set.
pub(super) fn send_batches<T>(
    items: &[T],
    batch_size: usize,
    items_per_s: Option<f64>,
    mut send_batch: impl FnMut(&[T]) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let interval =
        Duration::from_secs_f64(items_per_s.map_or(0.0, |rate| batch_size as f64 / rate));
    let start = Instant::now();
    for (index, batch) in (0..).zip(items.chunks(batch_size)) {
        std::thread::sleep((interval * index).saturating_sub(start.elapsed()));
        send_batch(batch)?;
    }
    Ok(())
}

fn connect(port: u16) -> std::io::Result<TcpStream> {
    let stream = TcpStream::connect((Ipv4Addr::LOCALHOST, port))?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

pub(super) fn write_lines(mut output: impl Write, lines: &[String]) -> anyhow::Result<()> {
    Ok(lines
        .chunks(1000)
        .try_for_each(|chunk| output.write_all((chunk.join("\n") + "\n").as_bytes()))?)
}

struct RelpSender {
    stream: TcpStream,
    transaction: usize,
}

impl RelpSender {
    fn send_frames(&mut self, command: &str, payloads: &[String]) -> std::io::Result<()> {
        let frames = String::from_iter(payloads.iter().map(|payload| {
            self.transaction += 1;
            format!(
                "{} {command} {} {payload}\n",
                self.transaction,
                payload.len()
            )
        }));
        self.stream.write_all(frames.as_bytes())
    }
}

fn open_relp_session(port: u16) -> anyhow::Result<(RelpSender, BufReader<TcpStream>)> {
    let stream = connect(port)?;
    let mut responses = BufReader::new(stream.try_clone()?);
    let mut sender = RelpSender {
        stream,
        transaction: 0,
    };
    sender.send_frames("open", &["relp_version=0\ncommands=syslog".into()])?;
    read_relp_responses(&mut responses, 1)?;
    Ok((sender, responses))
}

fn read_relp_responses(responses: &mut impl BufRead, count: usize) -> anyhow::Result<()> {
    // The response to `open` continues with lines of offers.
    let lines = responses
        .lines()
        .map_while(Result::ok)
        .filter(|line| line.contains(" rsp "));
    let success_count = lines
        .take(count)
        .filter(|line| line.contains(" 200 "))
        .count();
    ensure!(
        success_count == count,
        "{success_count} of {count} RELP commands succeeded"
    );
    Ok(())
}

/// Sends each line in the envelope of Filebeat's `filestream` input, in compressed windows.
fn send_beats_windows(mut stream: TcpStream, lines: &[String]) -> anyhow::Result<()> {
    let encode_header =
        |kind: &[u8], number: usize| [kind, &(number as u32).to_be_bytes()].concat();
    let mut offset = 0;
    for window in lines.chunks(BEATS_WINDOW) {
        let time = Timestamp(hmesh_cluster::get_unix_ms());
        let mut frames = Vec::new();
        for (sequence, line) in (1..).zip(window) {
            let message = serde_json::to_string(line)?;
            let event = format!(
                r#"{{"@timestamp":"{time}","@metadata":{{"beat":"filebeat","type":"_doc","version":"8.15.0"}},"log":{{"offset":{offset},"file":{{"path":"/var/log/syslog","inode":"1311"}}}},"message":{message},"input":{{"type":"filestream"}},"ecs":{{"version":"8.0.0"}},"host":{{"name":"relay"}},"agent":{{"id":"6d2f0c1e-7c55-4b0a-9a53-1f0e6a3d8b42","name":"relay","type":"filebeat","version":"8.15.0"}}}}"#
            );
            offset += line.len() + 1;
            frames.extend(encode_header(b"2J", sequence));
            frames.extend(encode_header(b"", event.len()));
            frames.extend(event.as_bytes());
        }
        let mut encoder = ZlibEncoder::new(
            Vec::new(),
            flate2::Compression::new(BEATS_COMPRESSION_LEVEL),
        );
        encoder.write_all(&frames)?;
        let payload = encoder.finish()?;
        let headers = [
            encode_header(b"2W", window.len()),
            encode_header(b"2C", payload.len()),
        ];
        stream.write_all(&[headers.concat(), payload].concat())?;
        let mut reply = [0; 6];
        while reply[..] != encode_header(b"2A", window.len()) {
            stream.read_exact(&mut reply)?;
        }
    }
    Ok(())
}

/// Returns the `ExportLogsServiceRequest` that the Collector's `filelog` receiver makes of `lines`.
pub(super) fn encode_otlp_request(lines: &[String]) -> Vec<u8> {
    let encode_field = |number: u32, bytes: &[u8]| {
        let mut output = Vec::new();
        prost::encoding::bytes::encode(number, &bytes.to_vec(), &mut output);
        output
    };
    let encode_text = |text: &str| encode_field(1, text.as_bytes());
    let encode_pair =
        |key, value| [encode_text(key), encode_field(2, &encode_text(value))].concat();
    let attribute = encode_field(6, &encode_pair("log.file.name", "syslog"));
    let observed_ns = hmesh_cluster::get_unix_ms() as u64 * 1_000_000;
    let records = Vec::from_iter(lines.iter().flat_map(|line| {
        let mut record = [encode_field(5, &encode_text(line)), attribute.clone()].concat();
        prost::encoding::fixed64::encode(11, &observed_ns, &mut record);
        encode_field(2, &record)
    }));
    let resource = encode_field(1, &encode_field(1, &encode_pair("host.name", "relay")));
    encode_field(1, &[resource, encode_field(2, &records)].concat())
}
