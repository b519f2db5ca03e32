"""The yardstick for CPU: arrays sent over blocking TCP sockets in 1 MB frames, and nothing else."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

FRAME_BYTES = 1 << 20


def measure_hop(pairs: int, array_bytes: int, seconds: float) -> dict[str, float]:
    """Each pair moves an array as large as a rank's step into another, again and again, all at once."""
    arrays = [np.ones((max(1, array_bytes // FRAME_BYTES), FRAME_BYTES), np.uint8) for _ in range(2 * pairs)]
    with socket.create_server(("127.0.0.1", 0)) as server:
        links = [(socket.create_connection(server.getsockname()), server.accept()[0]) for _ in range(pairs)]
    began, cpu_before_s = time.monotonic(), time.process_time()

    def send(link: socket.socket, frames: np.ndarray) -> None:
        with link:
            while time.monotonic() < began + seconds:
                for frame in frames:
                    link.sendall(frame)

    def receive(link: socket.socket, frames: np.ndarray) -> int:
        count = 0
        with link:
            while link.recv_into(frames[count % len(frames)], 0, socket.MSG_WAITALL):
                count += 1
        return count * FRAME_BYTES

    with ThreadPoolExecutor(2 * pairs) as pool:  # they hold the interpreter only between system calls
        senders = [pool.submit(send, ours, arrays.pop()) for ours, _ in links]
        receivers = [pool.submit(receive, theirs, arrays.pop()) for _, theirs in links]
        for sender in senders:
            sender.result()
        gigabytes = sum(receiver.result() for receiver in receivers) / 1e9
    return {
        "gb_s": round(gigabytes / (time.monotonic() - began), 2),
        "cpu_s_gb": round((time.process_time() - cpu_before_s) / gigabytes, 3),
    }
