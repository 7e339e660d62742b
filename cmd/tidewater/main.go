// Command tidewater runs, uses, measures and audits a Tidewater network.
//
// This package holds flags and output only. Each subcommand is one file, which calls register from init.
// The exit code is 0 for success, 1 for failure and 2 for bad usage or a refused configuration.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"unicode/utf8"

	"github.com/alecthomas/kong"

	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/dial"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/internal/runtime/escape"
	"github.com/tidewater-ledger/tidewater/internal/runtime/regulars"
	"github.com/tidewater-ledger/tidewater/keys"
)

const (
	exitFailure = 1
	exitUsage   = 2
)

// subcommand is an entry in the list of commands.
type subcommand struct {
	name, help string
	flags      any
}

var subcommands []subcommand

// register adds a subcommand. flags points to a kong struct, whose Run method returns an error and may
// take a context.Context, which SIGINT and SIGTERM cancel, and an *output.
func register(name, help string, flags any) {
	subcommands = append(subcommands, subcommand{name, help, flags})
}

// usageError marks flags that parse but make no sense.
type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

// usagef returns an error that makes the exit code 2.
func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// output is where a command reports. With --json, standard output is exactly one JSON object: the
// command's result or, if it failed without one, {"error": "…"}. Progress belongs on standard error.
type output struct {
	JSON bool `help:"Print the result as one JSON object."`

	stdout  io.Writer
	printed bool
}

// print reports the result: value under --json, and otherwise the formatted text and a newline.
func (o *output) print(value any, format string, args ...any) error {
	o.printed = true
	stderr.Flush() // on a terminal, progress comes before the result
	var text strings.Builder
	if o.JSON {
		encoder := json.NewEncoder(&text)
		encoder.SetIndent("", "  ")
		encoder.SetEscapeHTML(false)
		if err := encoder.Encode(value); err != nil {
			return err
		}
	} else {
		fmt.Fprintln(&text, strings.TrimSuffix(fmt.Sprintf(format, args...), "\n"))
	}
	_, err := io.WriteString(o.stdout, escape.Terminal(text.String())) // it may have text that others chose
	return err
}

// printOnce is print for what a plain repeat of the command would not tell again. A broken pipe is then an error, and not fatal.
func (o *output) printOnce(value any, text string) error {
	signal.Ignore(syscall.SIGPIPE)
	return o.print(value, "%s", text)
}

// printSubmitted reports entries, which have all taken effect unless there is a failure. Whoever sees the command fail may repeat it.
// So a failure to print counts only if they can be told the flags with which a repeat pays nothing twice.
func (o *output) printSubmitted(value any, text, retry string, failure error) error {
	unprinted := o.printOnce(value, text)
	if unprinted == nil {
		return failure
	}
	if _, err := fmt.Fprintf(os.Stderr, "%s\nto have this printed, repeat the command with %s\n", escape.Terminal(text), retry); err != nil {
		return failure
	}
	return errors.Join(unprinted, failure)
}

// announce is print for a server, which serves whether or not anyone reads it.
func (o *output) announce(value any, format string, args ...any) error {
	o.stdout = serverStdout
	return o.print(value, format, args...)
}

// outliveShell keeps a server running through a hangup. The system sends one, which is fatal and leaves
// nothing in the log, to a process that happens to be paused when the shell that started it ends.
func outliveShell() { signal.Ignore(syscall.SIGHUP) }

func main() {
	keys.UseShortcut(regulars.New())
	stops := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		stops = append(stops, syscall.SIGHUP) // so that dev takes its children with it
	}
	ctx, _ := signal.NotifyContext(context.Background(), stops...)
	context.AfterFunc(ctx, func() { signal.Reset(os.Interrupt) }) // a second Ctrl-C kills at once

	slog.SetDefault(slog.New(slog.NewTextHandler(stderr, nil)))
	http.DefaultTransport.(*http.Transport).DialContext = dial.Context

	out := &output{stdout: os.Stdout}
	code := out.conclude(run(ctx, out, os.Args[1:]))
	serverStdout.Flush()
	stderr.Flush()
	os.Exit(code)
}

// conclude reports a command's error, if it has one, and returns the exit code.
func (o *output) conclude(err error) int {
	if err == nil {
		return 0
	}
	fmt.Fprintln(stderr, "tidewater:", escape.Terminal(err.Error()))
	if o.JSON && !o.printed {
		_ = o.print(map[string]string{"error": err.Error()}, "") // the exit code tells of the failure anyway
	}
	if (errors.As(err, new(usageError)) || config.IsInvalid(err)) && !durable.IsFault(err) {
		return exitUsage
	}
	return exitFailure
}

func run(ctx context.Context, out *output, args []string) error {
	options := []kong.Option{
		kong.Name("tidewater"),
		kong.Description("A Byzantine-tolerant settlement ledger. To try it, run: tidewater dev"),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.Help(help),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Bind(out),
	}
	options = append(options, decimalIntegers()...)
	slices.SortFunc(subcommands, func(a, b subcommand) int { return strings.Compare(a.name, b.name) })
	for _, c := range subcommands {
		options = append(options, kong.DynamicCommand(c.name, c.help, "", c.flags))
	}
	parser, err := kong.New(out, options...)
	if err != nil {
		return err
	}
	if len(args) > 0 && args[0] == "help" {
		args = append(args[1:len(args):len(args)], "--help")
	}
	parsed, err := parser.Parse(args)
	if err == nil {
		err = checkAsGiven(parsed, args)
	}
	if err != nil {
		out.JSON = slices.Contains(args, "--json")
		return usagef("%w (see --help)", err)
	}
	if err := spareKeys(parsed); err != nil {
		return err
	}
	return parsed.Run()
}

// checkAsGiven refuses what the parser would quietly turn into something else. It replaces bytes that are not UTF-8, and gives
// an empty list, as from a variable that is not set, the meaning of no flag: fresh keys, or every validator.
// The tag nonempty marks text for which that would drop a check or a bound.
func checkAsGiven(parsed *kong.Context, args []string) error {
	for _, arg := range args {
		if !utf8.ValidString(arg) {
			return fmt.Errorf("%q is not UTF-8", arg)
		}
	}
	for _, step := range parsed.Path {
		if flag := step.Flag; flag != nil && (flag.IsSlice() || flag.Tag.Has("nonempty")) && flag.Target.Len() == 0 {
			return fmt.Errorf("--%s is empty", flag.Name)
		}
	}
	return nil
}

// help also explains a command's default subcommand, whose flags are given as if they were its own.
func help(options kong.HelpOptions, parsed *kong.Context) error {
	command := parsed.Selected()
	if err := kong.DefaultHelpPrinter(options, parsed); err != nil || command == nil || command.DefaultCmd == nil {
		return err
	}
	usual, err := kong.Trace(parsed.Kong, []string{command.Name, command.DefaultCmd.Name})
	if err != nil {
		return err
	}
	fmt.Fprintln(parsed.Stdout)
	return kong.DefaultHelpPrinter(options, usual)
}
