package console_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

const (
	browserTimeout = 3 * time.Minute
	textTimeout    = time.Minute
	pollInterval   = 20 * time.Millisecond
)

// browser is one tab of a headless Chromium in the zone Asia/Tokyo.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) *browser {
	path, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("chromium is not on PATH")
	}
	require.NoError(t, err)
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.WindowSize(1280, 900),
		chromedp.Env("TZ=Asia/Tokyo"), chromedp.IgnoreCertErrors,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, cancelTimeout := context.WithTimeout(context.Background(), browserTimeout)
	t.Cleanup(cancelTimeout)
	ctx, stopBrowser := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	return &browser{t: t, ctx: ctx}
}

func (b *browser) perform(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, steps...))
}

func (b *browser) waitUntilVisible(selector string) {
	b.t.Helper()
	b.perform(chromedp.WaitVisible(chromedp.CSS(selector)))
}

// listProperty returns a property of each element that matches selector.
func (b *browser) listProperty(selector, property string) []string {
	b.t.Helper()
	texts, err := chromedp.Run(b.ctx, chromedp.Evaluate[[]string](fmt.Sprintf("[...document.querySelectorAll(%q)].map(element => element.%s)",
		selector, property)))
	require.NoError(b.t, err)
	return texts
}

// getText returns the text of the visible elements that match selector.
func (b *browser) getText(selector string) string {
	b.t.Helper()
	return strings.Join(b.listProperty(selector, "checkVisibility() ? element.textContent : ''"), "")
}

func (b *browser) waitForText(selector, expected string) {
	b.t.Helper()
	for deadline := time.Now().Add(textTimeout); !strings.Contains(b.getText(selector), expected); {
		require.True(b.t, time.Now().Before(deadline), "%s has the text %q, expected %q", selector, b.getText(selector), expected)
		time.Sleep(pollInterval)
	}
}

func (b *browser) click(selector string) {
	b.t.Helper()
	b.perform(chromedp.Click(chromedp.CSS(selector)))
}

func (b *browser) waitUntilIdle() {
	b.t.Helper()
	for len(b.listProperty("#run:disabled", "id")) > 0 {
		time.Sleep(pollInterval)
	}
}

func (b *browser) startQuery(sql string) {
	b.t.Helper()
	b.perform(chromedp.SetValue(chromedp.CSS("#sql"), sql), chromedp.Click(chromedp.CSS("#run")))
}

func (b *browser) submitQuery(sql string) {
	b.t.Helper()
	b.startQuery(sql) // The click disables the button until the response has been rendered.
	b.waitUntilIdle()
}
