"""`vrlog upgrade revert` against a mock admin API, whose previous revert is unfinished."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness.commands import VRLOG, run_command


def run_revert(refusal_count, expected_status):
    """Returns the command's result, and the format_version of each of its revert calls."""
    versions = []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            code, response = 200, {"has_control_quorum": True, "format_floor": 3,
                                   "revert_format_version": 2, "is_format_change_pending": True}
            if self.path == "/v1/upgrade.revert":
                versions.append(request.get("format_version"))
                response = {"is_complete": True, "format_version": 2, "down_nodes": []}
                if len(versions) <= refusal_count:
                    code = 409
                    response = {"error": {"code": "failed_precondition", "message": "blocked"}}
            self.send_response(code)
            self.end_headers()
            self.wfile.write(json.dumps(response).encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            return run_command(VRLOG, "upgrade", "revert", "--admin",
                               f"127.0.0.1:{server.server_port}",
                               expected_status=expected_status), versions
        finally:
            server.shutdown()


def test_second_attempt_keeps_the_target_version():
    assert run_revert(refusal_count=1, expected_status=0)[1] == [2, 2]


def test_refusal_names_the_option_that_continues_the_revert():
    assert "--format-version=2" in run_revert(refusal_count=2, expected_status=1)[0].stderr
