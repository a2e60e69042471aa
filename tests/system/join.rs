//! `hmesh ca token`, `hmesh ca serve` and `hmesh join`. tests/operations/run starts nodes that have joined.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::process::{Output, Stdio};

use hmesh_node::config::NodeConfig;

use crate::enrolment::Workstation;
use crate::harness::{ChildGuard, expect_failure, expect_success};

struct Server {
    address: String,
    _process: ChildGuard,
}

impl Workstation {
    fn start_server(&self, authority: &str) -> Server {
        let mut command =
            self.build_command(&format!("ca serve --ca {authority} --listen 127.0.0.1:0"));
        let mut process = ChildGuard(command.stderr(Stdio::piped()).spawn().unwrap());
        let mut lines = BufReader::new(process.0.stderr.take().unwrap()).lines();
        let line: serde_json::Value =
            serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
        std::thread::spawn(move || lines.count());
        Server {
            address: line["address"].as_str().unwrap().to_owned(),
            _process: process,
        }
    }

    fn create_token(&self, arguments: &str) -> String {
        self.run_successfully(&format!("ca token {arguments}"))
            .trim()
            .to_owned()
    }

    /// `name` may be followed by further arguments.
    fn join_node(&self, token: &str, server: &str, name: &str) -> Output {
        let output = name.split(' ').next().unwrap();
        self.run_command(&format!(
            "join {token} --server {server} --output {output} --name {name}"
        ))
    }

    fn load_config(&self, name: &str) -> NodeConfig {
        NodeConfig::load(&self.0.path().join(name).join("node.toml")).unwrap()
    }

    fn read_files(&self, name: &str) -> [Vec<u8>; 3] {
        [
            "node.toml",
            "credentials/key.pem",
            "credentials/certificate.pem",
        ]
        .map(|file| std::fs::read(self.0.path().join(name).join(file)).unwrap())
    }
}

#[test]
fn a_node_gets_the_addresses_of_its_site_and_of_the_open_shore_sites() {
    let workstation = Workstation::new();
    let server = workstation.start_server("ca");
    let template = "data_directory = 'other'\n[mesh]\nretention_days = 30\npeers = [{name = 'first', address = 'first.example:7400'}]";
    std::fs::write(workstation.0.path().join("aurora.toml"), template).unwrap();
    for (arguments, names) in [
        (
            "--site port --uplink terrestrial",
            &["p4", "p3", "p2", "p1"][..],
        ),
        ("--site plant --uplink terrestrial --outbound-only", &["q1"]),
        ("--site aurora --config aurora.toml", &["a1", "a2"]),
    ] {
        let token = workstation.create_token(&format!("{arguments} --uses 4"));
        for name in names {
            let arguments = format!("{name} --address {name}.example:7411");
            expect_success(workstation.join_node(&token, &server.address, &arguments));
        }
    }
    let config = workstation.load_config("a2");
    let format_address = |address: &hmesh_proto::Address| String::from(address.clone());
    let peers = Vec::from_iter(
        config
            .mesh
            .peers
            .iter()
            .map(|peer| format_address(&peer.address)),
    );
    assert_eq!(
        peers,
        ["first.example:7400", "a1.example:7411", "a2.example:7411"]
    );
    let seeds = (config.mesh.sites.iter()).map(|site| {
        (
            &*site.name,
            Vec::from_iter(site.seeds.iter().map(format_address)).join(" "),
        )
    });
    let port_seeds = "p4.example:7411 p3.example:7411 p2.example:7411".to_owned();
    assert_eq!(
        Vec::from_iter(seeds),
        [("plant", String::new()), ("port", port_seeds)]
    );
    assert_eq!(
        (config.mesh.retention_days, config.network.listen.port()),
        (30.0, 7411)
    );
    assert_eq!(config.data_directory, workstation.0.path().join("a2/data"));
    assert_eq!(
        workstation.read_identity("a2/credentials").site_name,
        "aurora"
    );
}

#[test]
fn repeating_a_join_or_an_enrolment_changes_nothing() {
    let workstation = Workstation::new();
    workstation.run_successfully("ca delegate --site aurora --output site-ca");
    let token = workstation.create_token("--ca site-ca --site aurora");
    let server = workstation.start_server("site-ca");
    expect_success(workstation.join_node(&token, &server.address, "second"));
    let files = workstation.read_files("second");
    drop(server);
    expect_success(workstation.join_node(&token, "127.0.0.1:1", "second"));
    // The reply was lost, and the token is used up.
    for file in ["node.toml", "credentials/certificate.pem"] {
        std::fs::remove_file(workstation.0.path().join("second").join(file)).unwrap();
    }
    let server = workstation.start_server("site-ca");
    expect_success(workstation.join_node(&token, &server.address, "second"));
    assert_eq!(workstation.read_files("second"), files);
    expect_failure(
        workstation.join_node(&token, &server.address, "third"),
        "used up",
    );

    let identity = workstation.read_identity("first");
    for key_argument in [
        String::new(),
        format!(" --public-key {}", identity.public_key),
    ] {
        workstation.run_successfully(&format!(
            "ca enrol --site aurora --name first --output first{key_argument}"
        ));
        assert_eq!(workstation.read_identity("first"), identity);
    }
}

#[test]
fn simultaneous_nodes_do_not_exceed_a_token_s_uses() {
    let workstation = &Workstation::new();
    let (server, token) = (
        &workstation.start_server("ca"),
        &workstation.create_token("--site aurora --uses 5"),
    );
    let outputs = std::thread::scope(|scope| {
        let join_node = |index| {
            scope.spawn(move || {
                workstation.join_node(token, &server.address, &format!("node-{index}"))
            })
        };
        Vec::from_iter(
            Vec::from_iter((0..12).map(join_node))
                .into_iter()
                .map(|thread| thread.join().unwrap()),
        )
    });
    let refusals = Vec::from_iter(
        outputs
            .into_iter()
            .filter(|output| !output.status.success()),
    );
    assert_eq!(refusals.len(), 7);
    refusals
        .into_iter()
        .for_each(|output| expect_failure(output, "used up"));
    assert_eq!(
        workstation
            .run_successfully("ca list")
            .matches("node-")
            .count(),
        5
    );
}

#[test]
fn each_refusal_names_its_cause_and_spends_no_use() {
    let workstation = Workstation::new();
    workstation.run_successfully("ca create --ca other --fleet rival");
    let (server, other_server) = (
        workstation.start_server("ca"),
        workstation.start_server("other"),
    );
    let cancelled = workstation.create_token("--site aurora");
    std::fs::remove_dir_all(workstation.0.path().join("ca/tokens")).unwrap();
    let token = workstation.create_token("--site aurora");
    let expired = workstation.create_token("--site aurora --expires 1ms");
    let foreign = workstation.create_token("--ca other --site aurora --uplink satellite");
    for (token, server, name, expected) in [
        (&*expired, &server, "new", "the token expired at"),
        (&cancelled, &server, "new", "has been cancelled"),
        (
            &foreign,
            &server,
            "new",
            "another authority than this server's, which is of the fleet acme",
        ),
        (&token, &other_server, "new", "which is of the fleet rival"),
        (&token[..100], &server, "new", "invalid join token"),
        (&token, &server, "new --address 0.0.0.0:7400", "cannot dial"),
        (&token, &server, "new+1", "invalid name"),
    ] {
        expect_failure(
            workstation.join_node(token, &server.address, name),
            expected,
        );
    }
    let arguments = format!(
        "join {token} --server {} --name first --output new",
        server.address
    );
    expect_failure(workstation.run_command(&arguments), "first.pem exists");
    expect_failure(
        workstation.run_command("ca serve --listen 127.0.0.1:0"),
        "another `hmesh ca serve`",
    );
    expect_failure(
        workstation.run_command("ca token --site aurora --uplink terrestrial"),
        "other uplink",
    );
    expect_success(workstation.join_node(&token, &server.address, "new"));
    expect_failure(
        workstation.join_node(&foreign, &other_server.address, "new"),
        "never overwritten",
    );
}

#[test]
fn a_server_without_the_authority_s_key_is_refused_and_learns_no_secret() {
    let workstation = Workstation::new();
    let token = workstation.create_token("--site aurora");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let server = std::thread::spawn(move || {
        let (mut stream, mut request) = (listener.accept().unwrap().0, vec![0]);
        stream.read_exact(&mut request).unwrap();
        stream
            .write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 67\r\n\r\n")
            .unwrap();
        stream.write_all(&[0; 67]).unwrap();
        stream.read_to_end(&mut request).unwrap();
        request
    });
    let output = workstation.join_node(&token, &address, "new --address new.example:7400");
    expect_failure(output, "not signed by the token's authority");
    assert!(
        !workstation
            .0
            .path()
            .join("new/credentials/certificate.pem")
            .exists()
    );
    let request = hex::encode(server.join().unwrap());
    let (authority_key, secret) = token[token.len() - 128..].split_at(64);
    assert!(request.contains(authority_key) && !request.contains(secret));
}
