#!/usr/bin/env python3
"""Sends one load to hmesh and to a central correlator at the same time, each over its own emulated satellite link.

Usage, as root: unshare --net central-correlator.py HMESH RSIGMA EMPTY_DIRECTORY DURATION_S SEED
The script's network namespace is the shore, and it creates another for the vessel.
"""
import asyncio, ctypes, fcntl, json, os, random, re, select, socket, struct, subprocess, sys, time
from collections import deque
from contextlib import contextmanager
from datetime import datetime, timezone
from ipaddress import IPv4Address
from itertools import accumulate
from multiprocessing import Array, Process
from pathlib import Path

HMESH, RSIGMA, DIRECTORY = (os.path.abspath(path) for path in sys.argv[1:4])
DURATION_S, SEED = map(int, sys.argv[4:6])
DELAY_S, LOSS, BYTES_PER_S, MAX_QUEUE_S = 0.35, 0.01, 512_000 / 8, 1.0
WARM_UP_S, VESSEL_EVENTS_PER_S, SHORE_EVENTS_PER_S, ATTACKS_PER_S = 60, 167, 30, 5
TOPOLOGY = '''site = [
    {name = "vessel", nodes = 50, uplink = "satellite", rtt_ms = 0, loss_percent = 0, kbit_s = 0},
    {name = "port", count = 3, nodes = 3, uplink = "terrestrial", rtt_ms = 0},
]'''
RSYSLOG_PRELUDE = 'module(load="imptcp")\ntemplate(name="line" type="string" string="%rawmsg%\\n")\ninput(type="imptcp" port="5140")\n'
RSYSLOG_ACTIONS = {
    'vessel': 'action(type="omfwd" target="10.9.1.1" port="5141" protocol="tcp" template="line" compression.mode="stream:always" queue.type="LinkedList")',
    'shore': f'input(type="imptcp" port="5141" compression.mode="stream:always")\naction(type="ompipe" pipe="{DIRECTORY}/events" template="line")',
}
# The share, category, action, outcome and further member of each matching event of the reference load.
BACKGROUND = [(45, 'network', 'deny', 'success', {'network': {'transport': 'tcp'}}),
              (30, 'web', 'http_request', 'failure', {'url': {'path': '/admin/login'}}),
              (20, 'file', 'open', 'failure', {'file': {'path': '/srv/payroll/index'}}),
              (5, 'network', 'flow', 'failure', {'network': {'transport': 'tcp'}})]
FIRST_STEP = (0, 'file', 'deletion', 'success', {'file': {'path': '/var/log/auth.log'}})
LAST_STEP = (0, 'process', 'service_stop', 'success', {'process': {'name': 'auditd'}})
ENTITY_COUNT = 300_000
namespaces, libc = {}, ctypes.CDLL(None)


@contextmanager
def enter_namespace(side):
    assert libc.setns(namespaces[side], 0) == 0, f'setns failed for {side}'
    yield
    libc.setns(namespaces['shore'], 0)


def run_command(side, command):
    with enter_namespace(side):
        subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)


def open_tun_device(side, link_index):
    with enter_namespace(side):
        descriptor = os.open('/dev/net/tun', os.O_RDWR)
        fcntl.ioctl(descriptor, 0x400454CA, struct.pack('16sH', f'link{link_index}'.encode(), 0x1001))  # TUNSETIFF, IFF_TUN | IFF_NO_PI
    run_command(side, f'ip address add 10.9.{link_index}.{1 + (side == "vessel")}/24 dev link{link_index} && ip link set link{link_index} up')
    return descriptor


def relay_packets(source, destination, byte_counts, index):
    """Emulates one direction. `byte_counts[index]` includes IP headers and lost packets."""
    generator, queue, busy_until = random.Random(SEED * 4 + index), deque(), 0
    while True:
        if select.select([source], [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)[0]:
            packet, now = os.read(source, 65_536), time.monotonic()
            byte_counts[index] += len(packet)
            if busy_until < now + MAX_QUEUE_S:
                busy_until = max(busy_until, now) + len(packet) / BYTES_PER_S
                if generator.random() >= LOSS:
                    queue.append((busy_until + DELAY_S, packet))
        while queue and queue[0][0] <= time.monotonic():
            os.write(destination, queue.popleft()[1])


async def open_connection(side, port):
    with enter_namespace(side):
        connection = socket.create_connection(('127.0.0.1', port))
    return await asyncio.open_connection(sock=connection)


class Client:
    """A pool of HTTP connections to one process of hmesh."""

    def __init__(self, side, member, token):
        self.side, self.name, self.port, self.token, self.idle = side, member['name'], int(member['url'].rsplit(':')[-1]), token, []

    async def send_request(self, method, path, body=b''):
        self.idle = [pair for pair in self.idle if not pair[0].at_eof()]
        reader, writer = self.idle.pop() if self.idle else await open_connection(self.side, self.port)
        writer.write(f'{method} {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {self.token}\r\nContent-Length: {len(body)}\r\n\r\n'.encode() + body)
        head = await reader.readuntil(b'\r\n\r\n')
        assert head.startswith(b'HTTP/1.1 20'), head
        reply = await reader.readexactly(int(re.search(rb'content-length: (\d+)', head, re.I)[1]))
        self.idle.append((reader, writer))
        return json.loads(reply)


async def run_load(byte_counts):
    manifests = {side: json.loads(Path(side, 'cluster.json').read_text()) for side in namespaces}
    clients = {side: [Client(side, node, manifest['token']) for node in manifest['nodes']] for side, manifest in manifests.items()}
    console = Client('shore', manifests['shore']['console'], manifests['shore']['token'])
    rsyslog = {side: (await open_connection(side, 5140))[1] for side in namespaces}
    rsigma = await asyncio.create_subprocess_shell(f'exec {RSIGMA} engine daemon --rules standard-rules --sink-batch-max 1 --api-addr 127.0.0.1:9090 <events 2>rsigma.log', stdout=subprocess.PIPE)
    generator, ranks = random.Random(SEED), list(accumulate(1 / rank for rank in range(1, ENTITY_COUNT + 1)))
    completion_times, alert_times, tasks = {}, {'hmesh': {}, 'central': {}}, []

    def send_event(side, template, entity):
        client, bits = generator.choice(clients[side]), (entity * 0x9E3779B1 + SEED) % 2**32
        address, port = str(IPv4Address(bits)), generator.choice([22, 443, 445])
        line = json.dumps({
            '@timestamp': datetime.now(timezone.utc).isoformat(timespec='milliseconds')[:-6] + 'Z', 'host': {'name': client.name},
            'event': dict(zip(['id', 'category', 'action', 'outcome'], [f'{generator.getrandbits(64):016x}', *template[1:4]])),
            'source': {'ip': address, 'bytes': port}, 'destination': {'port': port}, 'user': {'name': f'u{bits:08x}'}, **template[4],
        }, separators=(',', ':')).encode() + b'\n'
        rsyslog[side].write(line)
        tasks.append(asyncio.create_task(client.send_request('POST', '/v1/events', line)))
        return address

    async def follow_hmesh():
        sequence = 0
        while True:
            for alert in (await console.send_request('GET', f'/v1/alerts?after={sequence}&wait=5'))['alerts']:
                sequence = alert['sequence']
                if alert['rule'] == 'covered_tracks':
                    alert_times['hmesh'].setdefault(alert['entity']['source.ip'], []).append(time.monotonic())

    async def follow_rsigma():
        async for line in rsigma.stdout:
            if b'covered_tracks' in line:
                alert_times['central'].setdefault(re.search(rb'\d+\.\d+\.\d+\.\d+', line)[0].decode(), []).append(time.monotonic())

    async def send_background(side, events_per_s):
        due = start
        while (due := due + generator.expovariate(events_per_s)) < end:
            await asyncio.sleep(due - time.monotonic())
            template = generator.choices(BACKGROUND, [template[0] for template in BACKGROUND])[0]
            send_event(side, template, generator.choices(range(ENTITY_COUNT), cum_weights=ranks)[0])

    async def send_attack(index):
        """Each attack has a decoy, which lacks the step ashore."""
        entity = ENTITY_COUNT + 2 * index
        await asyncio.sleep(start + (index + generator.random()) / ATTACKS_PER_S - time.monotonic())
        send_event('shore', FIRST_STEP, entity)
        await asyncio.sleep(generator.uniform(0.05, 1.5))
        completion_times[send_event('vessel', LAST_STEP, entity)] = time.monotonic()
        await asyncio.sleep(generator.random())
        send_event('vessel', LAST_STEP, entity + 1)

    async def measure_kbit_s():
        await asyncio.sleep(WARM_UP_S)
        initial_counts = list(byte_counts)
        await asyncio.sleep(DURATION_S)
        return [(final - initial) * 8 / 1000 / DURATION_S for initial, final in zip(initial_counts, byte_counts)]

    followers = [asyncio.create_task(follow()) for follow in [follow_hmesh, follow_rsigma]]
    await asyncio.sleep(15)
    start = time.monotonic()
    end = start + WARM_UP_S + DURATION_S
    kbit_s, *_ = await asyncio.gather(measure_kbit_s(), send_background('vessel', VESSEL_EVENTS_PER_S), send_background('shore', SHORE_EVENTS_PER_S),
                                      *map(send_attack, range((WARM_UP_S + DURATION_S) * ATTACKS_PER_S)))
    await asyncio.gather(asyncio.sleep(15), *tasks)
    for follower in followers:
        assert follower.cancel(), follower.exception()
    rsigma.terminate()
    await rsigma.wait()
    for index, (system, alerts) in enumerate(alert_times.items()):
        latencies = sorted(alerts[address][0] - sent for address, sent in completion_times.items() if address in alerts and sent > start + WARM_UP_S)
        missed_s = sorted(round(sent - start) for address, sent in completion_times.items() if address not in alerts)
        if missed_s:
            print(f'{system} missed attacks from {missed_s[0]} to {missed_s[-1]} s')
        p50, p90, p99, maximum = (latencies[int(share * (len(latencies) - 1))] for share in [0.5, 0.9, 0.99, 1])
        print(f'{system}: {len(latencies)} attacks, p50 {p50:.2f} s, p90 {p90:.2f} s, p99 {p99:.2f} s, max {maximum:.2f} s; {kbit_s[2 * index]:.1f} kbit/s up, '
              f'{kbit_s[2 * index + 1]:.1f} down; {len(completion_times.keys() - alerts.keys())} missed, {len(alerts.keys() - completion_times.keys())} false, '
              f'{sum(len(times) - 1 for times in alerts.values())} duplicates; load average {os.getloadavg()[1]:.0f}')


def main():
    os.chdir(DIRECTORY)
    namespaces['shore'] = os.open('/proc/self/ns/net', os.O_RDONLY)
    assert libc.unshare(0x40000000) == 0, 'unshare(CLONE_NEWNET) failed'
    namespaces['vessel'] = os.open('/proc/self/ns/net', os.O_RDONLY)
    byte_counts, daemons = Array('q', 4, lock=False), []
    for link_index in range(2):
        devices = [open_tun_device(side, link_index) for side in ['vessel', 'shore']]
        for direction, ends in enumerate([devices, devices[::-1]]):
            Process(target=relay_packets, args=(*ends, byte_counts, 2 * link_index + direction), daemon=True).start()
    Path('topology.toml').write_text(TOPOLOGY)
    os.mkfifo('events')
    run_command('shore', f'{HMESH} load rules rules && cp -r rules standard-rules && rm standard-rules/*_risk.yml')
    run_command('shore', f'{HMESH} cluster init --dir bundle --topology topology.toml --rules rules --machines 10.9.0.1,10.9.0.2 --base-port 9100 --whole-sites')
    try:
        joins = []
        for machine, side in enumerate(['shore', 'vessel']):
            run_command(side, f'ip link set lo up && ip route replace 10.9.1.0/24 dev link1 congctl bbr')
            Path(f'{side}.conf').write_text(RSYSLOG_PRELUDE + RSYSLOG_ACTIONS[side])
            with enter_namespace(side):
                daemons.append(subprocess.Popen(['rsyslogd', '-n', '-iNONE', '-f', f'{DIRECTORY}/{side}.conf']))
                joins.append(subprocess.Popen([HMESH, 'cluster', 'join', '--dir', side, '--bundle', 'bundle', '--machine', str(machine)], stdout=subprocess.DEVNULL))
        assert not any(join.wait() for join in joins), 'cluster join failed'
        asyncio.run(run_load(byte_counts))
    finally:
        for daemon in daemons:
            daemon.kill()
        for side in namespaces:
            run_command(side, f'{HMESH} cluster down --dir {side}')


main()
