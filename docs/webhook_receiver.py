"""Prints each of a processor's events once, in order. Usage: webhook_receiver.py PORT SECRET_FILE"""
import base64, hmac, json, sys, time
from http.server import BaseHTTPRequestHandler, HTTPServer

key = base64.b64decode(open(sys.argv[2]).read().strip().removeprefix("whsec_"))
handled = 0  # A real receiver saves this in the transaction that books the events.


def is_signed(headers, body):
    sent = headers.get("webhook-timestamp", "")
    signed = f"{headers['webhook-id']}.{sent}.".encode() + body
    right = b"v1," + base64.b64encode(hmac.digest(key, signed, "sha256"))
    given = headers.get("webhook-signature", "").encode().split()
    return any(hmac.compare_digest(right, s) for s in given) and abs(time.time() - int(sent)) < 300


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self):
        global handled
        body = self.rfile.read(min(abs(int(self.headers.get("Content-Length", 0))), 1 << 20))
        if not is_signed(self.headers, body):
            return self.send_error(401)
        for event in json.loads(body)["data"]["events"]:
            if event["position"] > handled:
                print(json.dumps(event), flush=True)
                handled = event["position"]
        self.send_response(204)
        self.end_headers()


HTTPServer(("127.0.0.1", int(sys.argv[1])), Receiver).serve_forever()
