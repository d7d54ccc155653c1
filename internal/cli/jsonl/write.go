package jsonl

import (
	"bytes"
	"io"
	"iter"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

// WritePages writes each record of pages as one line, in order.
func WritePages(output io.Writer, pages iter.Seq2[client.Page, error]) error {
	for text, err := range syncutil.MapInOrder(pages, maxParallelism, encodePage) {
		if err != nil {
			return err
		}
		if _, err := output.Write(text); err != nil {
			return err
		}
	}
	return nil
}

func encodePage(page client.Page) ([]byte, error) {
	size := 0
	for _, record := range page.Records {
		size += len(record.Key) + len(record.Value) + len(`{"key":"","value":""}`)
	}
	text := bytes.NewBuffer(make([]byte, 0, size*3/2)) // Room for escapes or base64.
	encoder := jsontext.NewEncoder(text)
	for _, record := range page.Records {
		if err := json.MarshalEncode(encoder, &Record{EncodeKey(record.Key), EncodeValue(record.Value)}); err != nil {
			return nil, err
		}
	}
	return text.Bytes(), nil
}
