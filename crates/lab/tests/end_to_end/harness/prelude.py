import errno, random, sys
import nbd

uris = sys.argv[1:]
KIB, MIB = 1 << 10, 1 << 20


def connect(index=0, structured=True):
    """Opens a URI, with libnbd's own checks off so that bad requests reach the server."""
    handle = nbd.NBD()
    handle.set_request_structured_replies(structured)
    handle.set_strict_mode(0)
    handle.connect_uri(uris[index])
    return handle


def error(request):
    try:
        request()
    except nbd.Error as failure:
        return failure.errno
    return None

