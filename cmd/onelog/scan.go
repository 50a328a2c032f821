package main

import (
	"bufio"
	"bytes"
	"fmt"
	"strconv"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/jsonapi"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// scanPageLimit is the number of records per request of the scan command.
const scanPageLimit = 1000

func init() { rootCommand.AddCommand(newScanCommand()) }

func newScanCommand() *cobra.Command {
	var startAfter, endBefore string
	var reverse bool
	var limit uint
	d := newDataCommand(&cobra.Command{
		Use:     "scan PREFIX",
		Short:   "List the records with a prefix, within one partition key",
		Long:    "List the records with a prefix in key order, as KEY, a tab and VALUE. Text that is not printable is quoted.",
		Example: "  onelog scan '{acct:7}/hold/'\n  onelog scan '{acct:7}/entries/' --reverse --limit 50",
		Args:    cobra.ExactArgs(1),
	}, func(d *dataCommand, arguments []string) error {
		return runScan(d, &onelogv1.ScanRequest{
			Prefix: []byte(arguments[0]), StartAfter: []byte(startAfter), EndBefore: []byte(endBefore), Reverse: reverse, AllowEmpty: true,
		}, limit)
	})
	d.Flags().StringVar(&startAfter, "start-after", "", "list only keys after this `key`")
	d.Flags().StringVar(&endBefore, "end-before", "", "list only keys before this `key`")
	d.Flags().BoolVar(&reverse, "reverse", false, "list the keys in descending order")
	d.Flags().UintVar(&limit, "limit", 0, "list at most this many records (0: all)")
	d.defineConsistencyFlag()
	return d.Command
}

func runScan(d *dataCommand, scan *onelogv1.ScanRequest, limit uint) error {
	output := bufio.NewWriter(d.OutOrStdout())
	all := jsonapi.Page{Records: []jsonapi.Record{}, More: true}
	for count := uint(0); all.More && (limit == 0 || count < limit); {
		scan.Limit = scanPageLimit
		if limit > 0 {
			scan.Limit = uint32(min(limit-count, scanPageLimit))
		}
		response, err := d.executeRequest(&onelogv1.Request{Scan: scan})
		if err != nil {
			return err
		}
		all.More, count = response.More, count+uint(len(response.Results))
		request.AdvanceScan(scan, response)
		if d.json {
			all.Records = append(all.Records, jsonapi.NewPage(response).Records...)
		}
		for _, result := range response.Results {
			if !d.json {
				fmt.Fprintf(output, "%s\t%s\n", formatField(result.Key), formatField(result.Value))
			}
		}
		if err := output.Flush(); err != nil {
			return err
		}
	}
	if d.json {
		return printJSON(d.OutOrStdout(), all)
	}
	return nil
}

// formatField quotes data if it could break a line's structure or control the terminal.
func formatField(data []byte) string {
	if !utf8.Valid(data) || bytes.HasPrefix(data, []byte{'"'}) || bytes.ContainsFunc(data, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return strconv.Quote(string(data))
	}
	return string(data)
}
