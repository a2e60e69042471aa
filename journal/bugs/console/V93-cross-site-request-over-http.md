# V93: behind a proxy without TLS, another site's page acts as the single sign-on user
- Class: S
- State: fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-alerts/web/tests/proxy.test.js`: the second test
- Cost: without HTTPS, a script whose `User-Agent` begins with `Mozilla/`, as PowerShell's does, must send `Content-Type: application/json` or a token

The proxy's header was ignored only if `Sec-Fetch-Site` named another site, and browsers send that only to HTTPS and localhost. Another site's page could post events and run lookups.

Comparing `Origin` with `Host` fails twice: nginx replaces `Host` by default, and a GET without CORS has no `Origin`. Instead, a browser's request without `Sec-Fetch-Site` must have `Content-Type: application/json`. The page sends that in every request, and another site cannot without a preflight, which the server never grants.
