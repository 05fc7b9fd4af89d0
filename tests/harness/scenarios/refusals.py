"""Checks admin commands that wait until their --timeout expires."""

from harness.commands import wait_until


def wait_for_refusal(cluster, reason, *arguments, **options):
    """Repeats run_admin until its stderr contains reason. Every attempt must fail.

    --timeout also limits each request, so an attempt can fail before it has received the reason.
    """
    def has_reason():
        stderr = cluster.run_admin(*arguments, expected_status=1, **options).stderr
        print(stderr)
        return reason in stderr

    wait_until(has_reason, f"a refusal with {reason=}", 30)
