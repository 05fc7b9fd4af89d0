"""Machines that resume from a snapshot."""

import contextlib
import select
import socket
import socketserver
import threading


@contextlib.contextmanager
def record_connections(listen_port, target_port, inspect_traffic=lambda *_: None):
    """Forwards connections, and yields a list of the bytes that each client has sent.

    inspect_traffic(recording, is_reply) precedes each write, and can close the connection instead
    with a ConnectionError.
    """
    recordings = []

    class Forwarder(socketserver.BaseRequestHandler):
        def handle(self):
            recordings.append(recording := bytearray())
            with (contextlib.suppress(ConnectionError),
                  socket.create_connection(("127.0.0.1", target_port)) as target):
                while True:
                    for source in select.select([self.request, target], [], [])[0]:
                        if not (content := source.recv(1 << 16)):
                            return
                        if source is target:
                            inspect_traffic(recording, True)
                            self.request.sendall(content)
                        else:
                            recording.extend(content)
                            inspect_traffic(recording, False)
                            target.sendall(content)

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True
        request_queue_size = 64

    with Server(("127.0.0.1", listen_port), Forwarder) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield recordings
        finally:
            # A thread that polls a closed descriptor keeps later sockets with its number open.
            server.shutdown()
