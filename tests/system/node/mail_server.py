"""An SMTP server that requires a login, prints its port, and then stores each e-mail in the Maildir `mail`.

Usage: mail_server.py (smtps | smtp+starttls | smtp), in a directory with server.pem and server.key.
"""

import asyncio
import ssl
import sys

from aiosmtpd.handlers import Mailbox
from aiosmtpd.smtp import SMTP, AuthResult, LoginPassword


def check_login(_server: SMTP, _session: object, _envelope: object, _method: str, login: LoginPassword) -> AuthResult:
    return AuthResult(success=(login.login, login.password) == (b"hmesh", b"secret"), handled=False)


async def serve_forever(scheme: str) -> None:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain("server.pem", "server.key")
    uses_starttls = scheme == "smtp+starttls"

    def create_session() -> SMTP:
        return SMTP(
            Mailbox("mail"),
            hostname="mail.example",
            tls_context=context if uses_starttls else None,
            require_starttls=uses_starttls,
            authenticator=check_login,
            auth_required=True,
            # aiosmtpd does not count implicit TLS as TLS.
            auth_require_tls=uses_starttls,
        )

    loop = asyncio.get_running_loop()
    server = await loop.create_server(create_session, "127.0.0.1", 0, ssl=context if scheme == "smtps" else None)
    print(server.sockets[0].getsockname()[1], flush=True)
    await server.serve_forever()


asyncio.run(serve_forever(sys.argv[1]))
