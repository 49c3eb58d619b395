package process

import "golang.org/x/sys/unix"

// unknownErrorMicros is the kernel's bound on its clock's error after a boot, after the clock was set by hand, and hours after NTP was last heard.
const unknownErrorMicros = 16_000_000

// kernelClockIsSynchronised goes by that bound, and not by the flag STA_UNSYNC, which chrony clears only if it is to set the hardware clock too.
func kernelClockIsSynchronised() bool {
	var state unix.Timex // with no Modes, the call only reads
	_, err := unix.Adjtimex(&state)
	return err == nil && state.Maxerror < unknownErrorMicros
}
