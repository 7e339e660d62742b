<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>MSG-1</MsgId>
      <CreDtTm>2026-03-02T09:30:00Z</CreDtTm>
      <NbOfTxs>2</NbOfTxs>
      <TtlIntrBkSttlmAmt Ccy="EUR">5012.50</TtlIntrBkSttlmAmt>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId>
        <EndToEndId>Invoice 17 &amp; 18</EndToEndId>
        <UETR>8a562c67-ca16-48ba-b074-65581be6f011</UETR>
      </PmtId>
      <IntrBkSttlmAmt Ccy="EUR">12.50</IntrBkSttlmAmt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Ada</Nm></Dbtr>
      <DbtrAcct><Id><IBAN>XT55000000000000070</IBAN></Id></DbtrAcct>
      <DbtrAgt><FinInstnId/></DbtrAgt>
      <CdtrAgt><FinInstnId/></CdtrAgt>
      <Cdtr><Nm>Ben</Nm></Cdtr>
      <CdtrAcct><Id><Othr><Id>1:70</Id></Othr></Id></CdtrAcct>
      <RmtInf><Ustrd>Two chairs</Ustrd></RmtInf>
    </CdtTrfTxInf>
    <CdtTrfTxInf>
      <PmtId>
        <EndToEndId>NOTPROVIDED</EndToEndId>
        <TxId>TX-2</TxId>
      </PmtId>
      <IntrBkSttlmAmt Ccy="EUR">5000</IntrBkSttlmAmt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr/>
      <DbtrAcct><Id><Othr><Id>0:71</Id></Othr></Id></DbtrAcct>
      <DbtrAgt><FinInstnId/></DbtrAgt>
      <CdtrAgt><FinInstnId/></CdtrAgt>
      <Cdtr/>
      <CdtrAcct><Id><Othr><Id>1:71</Id></Othr></Id></CdtrAcct>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
