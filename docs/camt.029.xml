<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.029.001.09">
  <RsltnOfInvstgtn>
    <Assgnmt>
      <Id>MSG-7</Id>
      <Assgnr><Agt><FinInstnId><BICFI>QUAYIE2DXXX</BICFI></FinInstnId></Agt></Assgnr>
      <Assgne><Agt><FinInstnId><BICFI>HARBNL2AXXX</BICFI></FinInstnId></Agt></Assgne>
      <CreDtTm>2026-03-02T12:00:00Z</CreDtTm>
    </Assgnmt>
    <Sts><Conf>RJCR</Conf></Sts>
    <CxlDtls>
      <TxInfAndSts>
        <CxlStsId>CXS-1</CxlStsId>
        <OrgnlUETR>3f0c9a52-7d1e-4b6a-9c44-0e5b8d27a1f3</OrgnlUETR>
        <TxCxlSts>RJCR</TxCxlSts>
        <CxlStsRsnInf><Rsn><Cd>CUST</Cd></Rsn></CxlStsRsnInf>
      </TxInfAndSts>
    </CxlDtls>
  </RsltnOfInvstgtn>
</Document>
