"""What a process inherits from whoever started it, and must not depend on."""

import os
import resource
import signal
from contextlib import suppress


def fill_standard_streams() -> None:
    """Opens /dev/null as each of descriptors 0 to 2 that is closed. Call it before making any.

    A new descriptor takes the lowest free number. If a pool became number 2, whatever a library
    printed would be written into its slots, and stored with a good checksum.
    """
    while (fd := os.open(os.devnull, os.O_RDWR)) <= 2:
        os.set_inheritable(fd, True)
    os.close(fd)


def hear_signals() -> None:
    """A blocked SIGTERM would never stop us, and an ignored SIGCHLD discards children's statuses.

    Other ignored signals stay ignored, since that is how `nohup` and `&` protect a command.
    """
    if signal.getsignal(signal.SIGCHLD) == signal.SIG_IGN:
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_SETMASK, ())


def start_afresh() -> None:
    """For a process that is all kvpact's: a node, a keeper or a courier. Call it first."""
    fill_standard_streams()
    hear_signals()
    os.umask(0o077)  # its files are for its own user, who must be able to read them again
    # The usual soft limit of 1,024 protects programs that call `select`, and these do not.
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    with suppress(ValueError, OSError):  # a hard limit above the kernel's own cannot be had
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
